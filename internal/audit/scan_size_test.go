package audit

import "testing"

func TestParsedEntriesDoNotGrowWithTheWorkers(t *testing.T) {
	const blockCount, entriesPerBlock = 10_000, 20
	for _, workerCount := range []int{1, 8, 32, 256} {
		s := &scanner{reader: &Reader{chunkEntryCount: defaultChunkEntryCount}, mode: readMode{workerCount: workerCount, parsesEntries: true}}
		s.adjustChunkSize(blockCount, blockCount*entriesPerBlock, blockCount*entriesPerBlock)
		if heldCount := int(s.chunkBlockCount.Load()-1) * entriesPerBlock * workerCount; heldCount > maxParsedEntryCount {
			t.Errorf("%d workers hold %d parsed entries, expected at most %d", workerCount, heldCount, maxParsedEntryCount)
		}
		s.adjustChunkSize(blockCount, blockCount*entriesPerBlock, 10)
		if readCount := s.chunkBlockCount.Load() * entriesPerBlock; readCount < defaultChunkEntryCount {
			t.Errorf("a selective scan with %d workers reads chunks of %d entries, expected %d", workerCount, readCount, defaultChunkEntryCount)
		}
	}
}
