package api

// A Provider is the OpenID Connect provider through which people sign in to the console.
type Provider struct {
	Issuer      string            `json:"issuer" doc:"Its address. Empty if people cannot sign in."`
	ClientID    string            `json:"client_id" doc:"Of a client that uses PKCE, and may return to each node's console."`
	Scopes      []string          `json:"scopes,omitempty" doc:"To ask for besides openid."`
	GroupsClaim string            `json:"groups_claim" doc:"The claim of the ID token that lists a person's groups."`
	Roles       map[string]string `json:"roles" doc:"By group: read, operate or administer. A person has the highest."`
}
