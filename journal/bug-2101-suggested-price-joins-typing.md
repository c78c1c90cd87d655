# Bug 2101: the console's suggested price was joined with a typed one

The order ticket fills an empty price field with the last price when its read returns. If the user had entered the field by then, what they typed was appended to that price.

A browser test of something else failed once in CI. Repeated, it failed 8 of 40 times, with "Enter the price as a number above zero" after it had typed 1.00. The first guess, the SDK's new merging of offline bundles, was wrong.
The field's content was not captured, so the join is inferred. The ticket now suggests no price once the field has had the focus, and that test then passed 48 of 48 times.

That test, "an order without credit is not blamed on an overload", is the only one that covers this, and only by chance.
