# A chat page for members

## The problem

The chat was a box in the dashboard. A model-run trial of 0.2.1 found that a reload discarded the running reply, a closed tab lost the chat and the key,
and the box never tried another coordinator. With 60 layers of 256 experts, each visible tab also fetched 10 MB of status a minute. A hidden one fetched nothing.

## Choices

| question | chosen | instead of, and why |
| --- | --- | --- |
| Where are chats kept? | IndexedDB, a record for each turn | `localStorage` has about 5 MB and no transactions, so two tabs overwrite each other. The store would hold every member's history for good |
| How do tabs agree? | They need not. The request id is stored first, event numbers mean the same everywhere, and the first ending counts | A leading tab needs Web Locks, and a frozen leader would stall the rest |
| How is a reply begun? | A `POST` without a stream, and then the `GET` that also resumes it | Streaming the `POST` saves a round trip, but is a second path |
| Which replies are streamed? | The one in sight. Others are fetched every 30 s | Six streams would take all of a browser's HTTP/1.1 connections to the host |
| How is one stopped? | `DELETE`, from a stored list that outlasts an outage. Finished and deleted replies go the same way | `cancel` keeps no text either, and leaves a record |
| A reload while the page's coordinator is dead | A service worker, which falls back to its copy after 3 s | Another coordinator's page is another origin, without the chats |
| Markdown | markdown-it 15.3.0, with HTML and images off | marked 18.4.6 is 91 kB against 130 and as fast (48 and 52 ms for 32 kB, cold, in Node). But it needs a sanitizer, and 30,000 `>` overflowed its stack |

Only the two parsers were measured. The other options were not built.

## Figures

From `python -m benchmarks.front.chat_page`, against Granite. They are single runs on three cores of a busy machine, and no phone was timed.

The first visit downloads 186 kB. **The minute after a reply downloads 796 bytes,** in which the reply's job is deleted.

| chat | to open | to draw new tokens |
| --- | --- | --- |
| 10 replies of 1,740 characters | 0.28 s | 1.0 ms |
| 100 of those | 0.33 s | 0.8 ms |
| 1,000, which is more than a request can hold | 1.7 s | 5.6 ms |
| One of 130,500 characters | 0.61 s | 72 ms |

The 1,000 took 6.7 s and 26 ms before old turns had `content-visibility`. The machine was twice as busy then, and the small chats also took about four times as long, so that shows no gain.
A reply is parsed whole at each drawing, since a later line can change an earlier block. The page therefore rests four times as long as it drew.

## Wrong guesses

- The first draft took any 404 for a lost job, and gave the reply up. A proxy, or a front without the route, gives 404 too, and the front's even had the same `code`.
  A missing job's error now has `"param": "id"`, and only that ends a reply.
- Enter sent at first, which left a phone no way to begin a line.

## What is left

If the answer to the `POST` is lost and the member stops before a retry gets through, the page never learns the job's id, and the job runs to its end.
Asking again would find the id, but might send volunteers a message that was withdrawn and had never arrived. A route that cancels by request id would mend it.

Only Chromium was tested, and no real screen reader.
