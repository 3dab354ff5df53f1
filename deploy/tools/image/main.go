// Image writes prearm's container image, for docker load or podman load. It needs no engine and no base image.
//
//	image LAYER.tar VERSION GOARCH OUT.tar
package main

import (
	"log"
	"os"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 5 {
		log.Fatal("usage: image LAYER.tar VERSION GOARCH OUT.tar")
	}
	if err := write(os.Args[1], os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal("image: ", err)
	}
}

func write(files, version, arch, out string) error {
	tag, err := name.NewTag("localhost/prearm:" + version)
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: arch, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/bin/prearm"}, User: "65532:65532",
			ExposedPorts: map[string]struct{}{"7001/tcp": {}, "7001/udp": {}, "5683/udp": {}, "8443/tcp": {}},
			Labels:       map[string]string{"org.opencontainers.image.title": "prearm", "org.opencontainers.image.version": version},
		},
	})
	if err != nil {
		return err
	}
	layer, err := tarball.LayerFromFile(files)
	if err != nil {
		return err
	}
	if image, err = mutate.AppendLayers(image, layer); err != nil {
		return err
	}
	return tarball.WriteToFile(out, tag, image)
}
