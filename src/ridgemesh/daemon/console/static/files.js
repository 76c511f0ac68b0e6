// Files to and from the node. A link cannot carry the token, and a request's body is limited.

import { sendRequest } from "./api.js";
import { createButton, createElement, showError } from "./dom.js";
import { generateKey } from "./drafts.js";

const PART_BYTES = 32_768;
const UPLOAD_BYTES_MAX = 16 * 2 ** 20;

export const sendSlowRequest = (path) => sendRequest(path, { signal: null }); // Without the usual timeout.

export async function downloadFile(path, fileName) {
  const href = URL.createObjectURL(await (await sendSlowRequest(path)).blob());
  createElement("a", { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Return the `upload_id` by which one further request can use `file`. */
export async function uploadFile(file) {
  if (file.size > UPLOAD_BYTES_MAX) throw new Error(`${file.name} is larger than ${UPLOAD_BYTES_MAX / 2 ** 20} MiB.`);
  const uploadId = generateKey();
  for (let start = 0; start < (file.size || 1); start += PART_BYTES)
    await sendRequest(`/uploads/${uploadId}/${start}`, { method: "POST", body: file.slice(start, start + PART_BYTES) });
  return uploadId;
}

/** Return a button that asks for a file of the types `accept`, and is disabled while `handleFile(file)` runs. */
export function createFileButton(label, accept, handleFile) {
  return createButton("button", label, (button) => {
    const change = async () => {
      button.disabled = true;
      await handleFile(input.files[0]).catch(showError);
      button.disabled = false;
    };
    const input = createElement("input", { type: "file", accept, change });
    input.click();
  });
}
