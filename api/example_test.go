package api_test

import (
	"encoding/json"
	"fmt"
	"log"

	"prearm/api"
)

// The types read the API's JSON, however it was fetched.
func ExampleCapacity() {
	answer := `{"regions": [{"name": "north", "share_w": 36000000, "armed_w": 35000000, "shortfall_w": 1000000}]}`
	var capacity api.Capacity
	if err := json.Unmarshal([]byte(answer), &capacity); err != nil {
		log.Fatal(err)
	}
	for _, region := range capacity.Regions {
		fmt.Printf("%s is %.1f MW short\n", region.Name, region.Shortfall.MW())
	}
	// Output: north is 1.0 MW short
}
