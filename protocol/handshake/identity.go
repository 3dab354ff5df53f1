package handshake

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"prearm/protocol/checkin"
)

// oneEighth undoes a multiplication by the curve's cofactor.
var oneEighth = func() *edwards25519.Scalar {
	eight, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{8}, make([]byte, 31)...)) // it is canonical
	return eight.Invert(eight)
}()

// Identity returns the key that the private half of a device's key makes. Up to seven others give the same secrets:
// that key plus a point of low order. A key that is not on the curve has no private half, and stands for itself.
func Identity(key checkin.PublicKey) checkin.PublicKey {
	one := new(field.Element).One()
	u, _ := new(field.Element).SetBytes(key[:]) // it has 32 bytes
	y := new(field.Element).Add(u, one)
	y.Multiply(y.Invert(y), u.Subtract(u, one))
	point, err := new(edwards25519.Point).SetBytes(y.Bytes())
	if err != nil {
		return key.Canonical()
	}
	return checkin.PublicKey(point.VarTimeDoubleScalarBaseMult(oneEighth, point.MultByCofactor(point), edwards25519.NewScalar()).BytesMontgomery())
}
