package history

import (
	"context"
	"crypto/ed25519"
	"fmt"

	fastsign "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
)

// syncCommitCount bounds the commits that the store holds in memory.
const syncCommitCount = 128

// chainWriter commits blocks to a ledger, as a quorum in view 0 would.
type chainWriter struct {
	council *certificate.Council
	ledger  *ledger.Ledger
	path    string

	signers     []certificate.MemberID
	keys        []ed25519.PrivateKey
	commitCount int
	tree        merkle.Extension
	// indexer is nil unless the history has a search index.
	indexer *searchindex.Indexer
}

func newChainWriter(councilDirectory, path string, layout segment.Layout) (*chainWriter, error) {
	council, genesisEntries, err := memberdir.LoadGenesis(provision.GetMemberPath(councilDirectory, 0))
	if err != nil {
		return nil, err
	}
	writer := &chainWriter{council: council, path: path}
	for _, member := range council.Membership().Members()[:council.Membership().QuorumSize()] {
		signingKeys, _, err := memberdir.LoadKeys(provision.GetMemberPath(councilDirectory, member.ID))
		if err != nil {
			return nil, err
		}
		writer.signers, writer.keys = append(writer.signers, member.ID), append(writer.keys, signingKeys[0])
	}
	writer.ledger, err = ledger.Open(disk.OS{}, path, council, genesisEntries, ledger.Options{Store: logstore.Options{Layout: layout}})
	return writer, err
}

// commitBlocks completes blocks that have only a time and request entries, and stores them.
func (w *chainWriter) commitBlocks(blocks []*certificate.Block) error {
	store, machine := w.ledger.Store, w.ledger.Machine
	parent, frontier := store.Tip().Header, store.Frontier()
	var entries [][]byte
	logSizes := make([]uint64, len(blocks))
	for i, block := range blocks {
		firstIndex := parent.LogSize + uint64(len(entries))
		block.Epoch = parent.ChildEpoch()
		votes, err := w.listSearchVotes()
		if err != nil {
			return err
		}
		if _, systemEntries := machine.Build(nil, state.BlockContext{Epoch: block.Epoch, Time: block.Time, FirstIndex: firstIndex}, votes); len(systemEntries) > 0 {
			block.Entries = append(systemEntries, block.Entries...)
		}
		block.LogSize = firstIndex + uint64(len(block.Entries))
		if err := machine.ApplyBlock(block); err != nil {
			return fmt.Errorf("apply the generated block at index %d: %w", firstIndex, err)
		}
		entries, logSizes[i] = append(entries, block.Entries...), block.LogSize
	}
	w.tree.Reset(&frontier)
	w.tree.Append(entries)
	for i, root := range w.tree.ComputeRoots(logSizes) {
		linkHeader(&blocks[i].Header, &parent, root)
		parent = blocks[i].Header
	}
	if err := store.Append(blocks, w.certifyHeader(&parent)); err != nil {
		return err
	}
	if err := w.ledger.KeepSnapshot(); err != nil {
		return err
	}
	w.commitCount++
	if w.commitCount%syncCommitCount != 0 {
		return nil
	}
	_, err := store.Sync()
	return err
}

// listSearchVotes returns a quorum's statements for the next search root, if its segment is sealed.
func (w *chainWriter) listSearchVotes() (votes []*state.Input, _ error) {
	if w.indexer == nil {
		return nil, nil
	}
	directory := w.ledger.Machine.Directory()
	next, found, err := w.indexer.ComputeNext(context.Background(), directory.ListSearchRoots())
	for i := 0; found && i < len(w.signers); i++ {
		statement, _ := directory.FindDueSearchRoot(w.signers[i], next)
		votes = append(votes, state.NewStatementInput(w.signStatement(i, statement)))
	}
	return votes, err
}

func (w *chainWriter) signStatement(signerIndex int, statement certificate.Statement) certificate.SignedStatement {
	signature := certificate.Signature(ed25519.Sign(w.keys[signerIndex], statement.SigningBytes(w.council.ID())))
	return certificate.SignedStatement{Statement: statement, Signer: w.signers[signerIndex], Signature: signature}
}

// sealEpoch commits a block with a rejoin, which seals the epoch.
func (w *chainWriter) sealEpoch() (certificate.Header, error) {
	parent, frontier := w.ledger.Store.Tip().Header, w.ledger.Store.Frontier()
	rejoin := w.signStatement(0, certificate.Statement{Kind: certificate.KindRejoin, Epoch: parent.ChildEpoch()})
	blockContext := state.BlockContext{Epoch: rejoin.Epoch, Time: parent.Time.Add(minBlockInterval), FirstIndex: parent.LogSize}
	layer, entries := w.ledger.Machine.Build(nil, blockContext, []*state.Input{state.NewRejoinInput(rejoin)})
	frontier.AppendEntries(entries)
	block := &certificate.Block{Header: certificate.Header{Epoch: rejoin.Epoch, Time: blockContext.Time, LogSize: frontier.Size(), Sealed: layer.Seals()}, Entries: entries}
	linkHeader(&block.Header, &parent, frontier.Root())
	return block.Header, w.ledger.Apply(ledger.Run{Blocks: []*certificate.Block{block}, QC: w.certifyHeader(&block.Header)})
}

// linkHeader sets the fields of header that the state machine does not need.
func linkHeader(header, parent *certificate.Header, root certificate.Hash) {
	header.CouncilID, header.MembershipHash, header.NextMembershipHash = parent.CouncilID, parent.MembershipHash, parent.MembershipHash
	header.Height, header.Parent, header.Proposer, header.Root = parent.Height+1, parent.Hash(), parent.Proposer, root
}

func (w *chainWriter) certifyHeader(header *certificate.Header) *certificate.QC {
	statement := certificate.Statement{Kind: certificate.KindCommit, Epoch: header.Epoch, Height: header.Height, Hash: header.Hash()}
	qc, message := &certificate.QC{Statement: statement, Signers: w.signers}, statement.SigningBytes(header.CouncilID)
	for _, key := range w.keys {
		qc.Signatures = append(qc.Signatures, certificate.Signature(fastsign.Sign(fastsign.PrivateKey(key), message)))
	}
	return qc
}

// saveTemplate copies the ledger's directory, as it is at the tip, to path.
func (w *chainWriter) saveTemplate(path string) error {
	if _, err := w.ledger.Store.Sync(); err != nil {
		return err
	}
	if err := w.ledger.SaveSnapshot(); err != nil {
		return err
	}
	return cloneDirectory(w.path, path)
}
