# A download that broke off cost a device its slice

**Found by** the author of [the fix that asks for a byte first](devices-deleted-a-slice-for-nothing.md), who took it for unavoidable.

**How it showed.** If the slice store failed in the middle of a download, a full device served nothing until the store was back.

**Cause.** The device made room in memory and on disk at once. But its budget bounds each of them apart, and a download needs only the disk.

**Fix.** The worker and the join page delete only the old slice's file, and download into its room. The slice leaves the memory when the new file is whole. If the market hands it back, its file is written anew.

**Tests.** `test_no_slice_is_deleted_for_one_whose_download_breaks_off` and `test_a_tab_keeps_its_slice_if_the_next_ones_download_breaks_off`.

**Cost.** For each move, a worker hashes the new file twice, and a tab reads it back from storage.

**What no fix can do.** With `--memory-only`, in a tab without storage, and for a large slice that a GPU's worker maps from its file, there is only one copy. The budget has no room for a part of another beside it.
Each serving slice keeps its reserve of holders, so chats go on.

**What is left.** A tab hashes a slice only in memory. So a whole file of the right size and wrong bytes still costs it the old slice.

**An independent reading (model-run)** agrees for `--memory-only` and for a tab without storage: a full budget can't hold both slices. It is not shown for a GPU's worker, whose card has a copy besides the file. A tab's wrong bytes could be found by hashing the stored file in parts.
