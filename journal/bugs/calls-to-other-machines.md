# Calls to other machines had no limit, or ignored the proxy

An outside reader found these in 0.3.1, each with a script. They are one kind: a library's default stood where a decision was needed.

| Fault | Cause | Fix |
| --- | --- | --- |
| A model uploaded through a proxy could not be published | Only the worker and the commands knew of proxies | `system/proxies.py` decides for all, also for reads of a slice store |
| `no_proxy=10.0.0.0/8` was ignored | Python's `proxy_bypass` reads no networks | It is read there too |
| `import --upload` failed at a store that states no length | obstore's `get` insists on one | Slices are read back by the reader that clusters use, with a signed address for S3 |
| One unanswered read hung an upload for 30 minutes | One limit served both a slice's PUT and every question | A question has 30 s, and a PUT a time that goes by its size |
| One unanswered request hung an import for ever | Hugging Face's client has no limit by default | One call, with a limit, gives both the commit and the files |
| A download that crawled was never left | The limit was on silence alone | Under 50 kB/s for 30 s, the worker connects anew |

**A wrong guess:** setting the time limit on Hugging Face's shared session. `list_repo_files` passes "no limit" explicitly, and the new test hung.

**A slow line must still finish,** even from a server that ignores ranges and so begins anew. So each connection that is left gives the next twice as long. That wastes at most twice the download's own time (derived).

## Beside them

- A worker at rest synced two unchanged files every 10 s. Skipping every unchanged save was the first try. But a worker with a traffic cap must learn that its disk is full before it serves, so only one at rest skips.
- After one write failed for the browser's quota, the chat page kept seeing that value.
- `**24**.` and `(**really**)` kept their asterisks. One word between its marks is now bold.
- `repeat_penalty` is read as `repetition_penalty`, and `usage` and `chat_id` are ignored. `"rope_theta": Infinity` is refused.
- **`store: true` stays accepted.** Clients send it by default, so a 400 would break programs that work. The response says `store: false`, and a background response is the way to keep one.
