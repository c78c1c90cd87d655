# Bug 1214: `kiwara status` promised to survive a site's loss while nodes were down

- **Cause.** The answer came from the placement alone.
- **Fix.** A node counts its disconnected peers as lost in addition to each site. Only a matcher has a link to every node, and a connected node may still be out of service, so the command claims tolerance only from a matcher's report and while every listed node is ready. Otherwise it prints the losses that certainly stop the network, and says that the rest is unknown.
- **Test.** `TestRunningNetworkNamesItsSitesAndThenSurvivesTheLossOfOne`.
