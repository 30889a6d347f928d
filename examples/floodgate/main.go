// Floodgate is a gate controller that moves a gate only with an approval, and
// only once for each.
//
//	go run ./examples/floodgate --council D/council.json --key D/keys/device-0
//	echo "Bulwark-Certificate: $(base64 -w0 approval.cert)" | curl -X POST -H @- localhost:8080/gates/north/0001/open
package main

import (
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/keys"
)

func main() {
	councilPath := flag.String("council", "council.json", "path of the council file")
	keyPath := flag.String("key", "keys/device-0", "path of the device's OpenSSH key")
	principal := flag.String("principal", "device-0", "name of the device's principal")
	address := flag.String("listen", "127.0.0.1:8080", "address to listen on")
	flag.Parse()
	log.Fatal(serveGates(*councilPath, *keyPath, *principal, *address))
}

func serveGates(councilPath, keyPath, principal, address string) error {
	council, err := certificate.LoadCouncil(councilPath)
	if err != nil {
		return err
	}
	key, err := keys.Load(keyPath, keys.Options{AgentSocket: os.Getenv("SSH_AUTH_SOCK")})
	if err != nil {
		return err
	}
	councilClient := client.New(council, client.Options{})
	defer councilClient.Close()
	guard := enforce.New(councilClient, client.NewSigner(principal, key), councilPath)

	log.Printf("listening on %s", address)
	server := &http.Server{Addr: address, Handler: newHandler(guard), ReadHeaderTimeout: 10 * time.Second}
	return server.ListenAndServe()
}

func newHandler(guard *enforce.Guard) http.Handler {
	getTarget := func(request *http.Request) (action, resource string) {
		return "floodgate.open", "floodgate/" + request.PathValue("site") + "/" + request.PathValue("gate")
	}
	mux := http.NewServeMux()
	mux.Handle("POST /gates/{site}/{gate}/open", guard.Middleware(getTarget, http.HandlerFunc(openGate)))
	return mux
}

// openGate takes its parameters from the approval, never from the HTTP request.
func openGate(writer http.ResponseWriter, request *http.Request) {
	approval, _ := enforce.FromContext(request.Context())
	value, _ := approval.Request.Context.Get("percent")
	percent, ok := value.(int64)
	if !ok {
		http.Error(writer, "the approval has no integer parameter percent", http.StatusUnprocessableEntity)
		return
	}
	// A real controller drives the actuator here.
	message := fmt.Sprintf("opened %s to %d%% for %s", approval.Request.Resource, percent, approval.Request.Principal)
	log.Print(message)
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	fmt.Fprintln(writer, message)
}
