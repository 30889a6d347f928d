# Two browser tests raced with the page's timers

**Found by** a run of CI on a busy machine.

| Test | Cause | Fix |
|---|---|---|
| `TestListsRefreshAfterAnOutageInChromium` | The page noted an outage only at its timer's ticks. A read between two ticks counted as costly, so a third failure on the test's fast clock paused the lists for three hours. | The page keeps the outage as a state, from its start to its end. The test now requires four failures instead of two, and failed so before the fix. |
| `TestClickSurvivesARefreshInChromium` | The test stopped the page's timers just after the page had started its limit of 1 s on a press. A slow release then lost the click. | The test stops them before the press, and holds the button for 1.5 s. The old form failed with that delay, and the new one fails without the page's wait for the click. |

**Cost.** Both tests take a few seconds longer.

**Limit.** With `-race -parallel 32` on two cores, many browser tests fail at their own timeouts or the console's. By default two run at once there.
