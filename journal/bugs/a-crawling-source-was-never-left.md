# A source that crawled was never left

**Found by** a model-run tester of 0.4.0, with a CDN that sent 1 kB/s on each connection.

**Cause.** A crawl only made a worker ask the same URL again. Its measure also began anew after each broken connection, and left out the wait for headers. A tab had no measure.

**Fix.** Both now measure a source over all its connections, less the time that they hold back themselves. After 30 s below 50 kB/s they turn to the next source, and the next 32 downloads begin at a front. A source that crawled goes to the end of the line, and each try at a slice gets twice as long as the last.

**The option that lost.** Counting a crawl as a failure would pause a slow line, and turn it to another slice. With `--memory-only` that drops what it has, so it would never finish one.

**Cost.** A device whose own line is below 400 kbit/s takes much of each slice from the fronts.

**Tests.** `test_a_source_that_crawls_on_every_connection_is_left` and `test_a_tab_leaves_an_origin_that_crawls`. The older test of a slow line now asks again itself, as the downloader does.
