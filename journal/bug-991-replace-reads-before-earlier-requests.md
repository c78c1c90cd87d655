# Bug 991: a replace reads before earlier requests settle

An independent test of the REST bridge found it. A replace 30 ms after an order got `unknown_order`, or removed the order's expiry.

Cause: the replace reads the settled order, and the sequencer orders only its submission.

Open, with no attempt and no test. The read should wait for the outcomes of earlier requests on that order ID.
