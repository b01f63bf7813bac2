// Messages between the page and its Web Workers: a name, and one value.

export const tell = (port, name, value) => port.postMessage([name, value]);

/** Hands each message to the handler of its name. */
export function answer(port, handlers, onError) {
  port.onmessage = async ({ data: [name, value] }) => {
    try {
      await handlers[name](value);
    } catch (error) {
      onError(error);
    }
  };
}

/** Starts the module beside this one. `onError` also hears of the thread's own "failure" message. */
export function startThread(file, handlers, onError) {
  const thread = new Worker(new URL(file, import.meta.url), { type: "module" });
  answer(thread, { ...handlers, failure: (message) => onError(new Error(message)) }, onError);
  thread.onerror = (event) => onError(new Error(event.message ?? "The page's code could not be loaded."));
  return thread;
}
