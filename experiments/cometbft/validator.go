package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/abci/example/kvstore"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
)

// listKeys returns the validators' keys by address, which is the order in which they propose.
func listKeys() (keys []ed25519.PrivKey) {
	for i := range *validatorCount {
		keys = append(keys, ed25519.GenPrivKeyFromSecret(fmt.Append(nil, i)))
	}
	slices.SortFunc(keys, func(a, b ed25519.PrivKey) int { return bytes.Compare(a.PubKey().Address(), b.PubKey().Address()) })
	return keys
}

// makeConfig is tuned for latency.
func makeConfig(keys []ed25519.PrivKey) *config.Config {
	settings := config.DefaultConfig().SetRoot(*directory)
	settings.RPC.ListenAddress, settings.TxIndex.Indexer = "", "null"
	settings.Storage.DiscardABCIResponses = true
	settings.Mempool.Recheck, settings.Mempool.Broadcast = false, false
	settings.Mempool.Size, settings.Mempool.CacheSize = 100_000, 200_000
	consensus, network := settings.Consensus, settings.P2P
	consensus.TimeoutCommit, consensus.SkipTimeoutCommit = 0, true
	consensus.TimeoutPropose, consensus.PeerGossipSleepDuration = 200*time.Millisecond, 2*time.Millisecond
	network.ListenAddress = fmt.Sprintf("tcp://127.0.0.1:%d", *basePort+*validatorIndex)
	network.FlushThrottleTimeout, network.MaxPacketMsgPayloadSize = 500*time.Microsecond, 64<<10
	network.SendRate, network.RecvRate = 1<<30, 1<<30
	network.PexReactor, network.AddrBookStrict, network.AllowDuplicateIP = false, false, true
	network.PersistentPeersMaxDialPeriod = time.Second
	// Each validator dials half of its peers. These distances keep the graph's diameter small.
	var peers []string
	for _, distance := range []int{1, 7, 3, 12, 5, 14, 10, 2, 9, 4, 15, 6, 11, 8, 13}[:*peerCount/2] {
		peer := (*validatorIndex + distance) % len(keys)
		peers = append(peers, fmt.Sprintf("%s@127.0.0.1:%d", p2p.PubKeyToID(keys[peer].PubKey()), *basePort+peer))
	}
	network.PersistentPeers = strings.Join(peers, ",")
	return settings
}

// runValidator submits each line of its standard input as a transaction, until that ends.
func runValidator() error {
	keys := listKeys()
	settings, key := makeConfig(keys), keys[*validatorIndex]
	config.EnsureRoot(*directory)
	genesis := &types.GenesisDoc{ChainID: "peer", GenesisTime: time.Unix(*genesisTime, 0)}
	for _, other := range keys {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: other.PubKey(), Power: 1})
	}
	validator, err := node.NewNode(settings,
		privval.NewFilePV(key, settings.PrivValidatorKeyFile(), settings.PrivValidatorStateFile()), &p2p.NodeKey{PrivKey: key},
		proxy.NewLocalClientCreator(kvstore.NewPersistentApplication(settings.DBDir())),
		func() (*types.GenesisDoc, error) { return genesis, genesis.ValidateAndComplete() },
		config.DefaultDBProvider, node.DefaultMetricsProvider(settings.Instrumentation), log.NewNopLogger())
	if err != nil {
		return fmt.Errorf("create validator %d: %w", *validatorIndex, err)
	}
	err = validator.Start()
	if err != nil {
		return fmt.Errorf("start validator %d: %w", *validatorIndex, err)
	}
	if *validatorIndex == 0 {
		blocks, err := validator.EventBus().Subscribe(context.Background(), "load", types.EventQueryNewBlock, 1000)
		if err != nil {
			return fmt.Errorf("subscribe to blocks: %w", err)
		}
		go printBlocks(blocks)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		_ = validator.Mempool().CheckTx(bytes.Clone(lines.Bytes()), nil, mempool.TxInfo{}) // it refuses a copy of a committed one
	}
	return nil
}

// printBlocks prints a line for each block, with its height and the keys of its transactions.
func printBlocks(blocks types.Subscription) {
	for message := range blocks.Out() {
		block := message.Data().(types.EventDataNewBlock).Block
		line := fmt.Append(nil, block.Height)
		for _, transaction := range block.Txs {
			key, _, _ := bytes.Cut(transaction, []byte("="))
			line = append(append(line, ' '), key...)
		}
		fmt.Printf("%s\n", line)
	}
}
