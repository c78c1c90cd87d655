# Where the time goes

## The question

Every node and the load together saturate one 32-core machine at 690,000 to 890,000 operations/s, so it cannot run the main job of 2,000,000/s.
On separate machines, where does an order's time go at that rate, with 200 ms and with 50 ms batches? Do the machines compute, send, sync or wait, and which are last?
