# Bug 2005: `market import` misreads spreadsheet files

Of 67 generated variants of a valid file, one was misread: with CR line ends, the whole file was the header, and the command listed no market and exited with 0.
The header was checked only together with a line, so its errors also named line 2. Eleven ordinary forms were refused, such as semicolons, padded cells and empty rows.

The header is now checked by itself, and a file without a market is an error. Semicolons, tabs, padding, the header's case, empty rows and empty unnamed columns are accepted.
An unknown column stays an error, because ignoring a misspelled `band_reference` would open a market without one. So do exponents, thousands separators and decimal commas. `checkMarketImport` has the cases.
