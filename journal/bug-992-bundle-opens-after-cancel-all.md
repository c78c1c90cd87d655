# Bug 992: a bundle opens after a later cancel-all

An independent test of the REST bridge found it. A bundle of 1,024 orders stayed open after a cancel-all sent 1.5 ms later.

Cause: `serveCall` numbers a request after decoding its body.

Open, with no attempt. Numbering it earlier must not let a slow upload block other requests.

Expected failure: `TestRequestIsNumberedBeforeItsBodyIsRead`.
