// bulwark console gives the council 10 seconds, so a longer wait means that the process itself is stuck.
const DEFAULT_TIMEOUT_MILLISECONDS = 12000;

export const NO_CONSOLE_MESSAGE = "bulwark console does not answer, so this page is out of date.";

export async function fetchJSON(path, timeoutMilliseconds = DEFAULT_TIMEOUT_MILLISECONDS) {
  let response, body;
  try {
    response = await fetch(path, { signal: AbortSignal.timeout(timeoutMilliseconds) });
    body = await response.text();
  } catch {
    throw new Error(NO_CONSOLE_MESSAGE);
  }
  if (!response.ok) throw new Error(body.trim());
  return JSON.parse(body);
}

// Calls update while the page is visible. After a slow call it waits longer, so that
// an expensive search takes at most a quarter of a member's time.
export async function repeatWhileVisible(intervalMilliseconds, update, slowdownFactor = 3) {
  for (;;) {
    const startedAt = performance.now();
    if (!document.hidden) await update().catch(reportError);
    const delay = Math.max(intervalMilliseconds, slowdownFactor * (performance.now() - startedAt));
    await new Promise((resolve) => setTimeout(resolve, delay));
  }
}
