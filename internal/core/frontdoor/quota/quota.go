// Package quota charges callers for the memory and the time that their requests take, so that none can
// take a node from the rest.
//
// Work is done for a [Account], which is one tenant under one credential. Whatever does work for callers needs
// up to four things, in this order:
//
//   - [Memory.Reserve] before it holds bytes for a quota account, and [Memory.Release] when it lets go of them.
//   - A [Queue], if the work may have to wait, so that whoever has used least goes first.
//   - A [Backlog], to tell a burst that is worth waiting out from an overload that is not.
//   - [Usage.Charge] once the work is done, for the time that it really took.
//
// Memory and Usage keep nothing for each account, so a caller who names a million tenants costs them nothing.
// They count in a fixed table, where an account has two cells and is judged by the lesser. An account is taken
// for another only if it shares both cells with it, which happens to one pair in sixteen million. Nobody can choose
// such a pair, since the cells depend on a secret of the process ([SetSecret]).
//
// Nothing here bears on what is right, only on whether and when it happens.
package quota

import (
	"cmp"
	"reflect"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Account is whoever is charged for some work.
type Account struct{ credential, tenant uint64 }

// secret stays zero in a simulation, which must take the same course every time.
var secret uint64

// SetSecret must be called before any account is made. An account means nothing to another process.
func SetSecret(random uint64) { secret = random }

// AccountOf returns the quota account for a tenant's work under a credential. The tenant may be empty.
func AccountOf(credential, tenant string) Account {
	hash := xxh3.HashStringSeed(credential, secret)
	return Account{hash, xxh3.HashStringSeed(tenant, hash)}
}

// AccountFor returns the quota account of a request. Each kind of request that names no tenant has an account of its
// own, so that a credential's flood of one kind leaves room for its requests of the others.
//
// So are creations, since each names another tenant. Each would otherwise have an account that has used nothing.
func AccountFor(credential string, request *pb.Request) Account {
	if tenant := request.Tenant(); tenant != "" && request.GetCreateTenant() == nil || request.Body == nil {
		return AccountOf(credential, tenant)
	}
	return AccountOf(credential, reflect.TypeOf(request.Body).String())
}

// Part returns a separate account for one part of an account's work, such as one of its connections.
func (p Account) Part(number uint64) Account {
	const odd = 0x9e3779b97f4a7c15 // spreads consecutive numbers over both halves of the hash
	return Account{p.credential, p.tenant + (number+1)*odd}
}

// Under returns the account as if it belonged to another's credential.
func (p Account) Under(other Account) Account { return Account{other.credential, p.tenant} }

// ForWrite returns the account that holds memory for a write of so many bytes. Large writes have one of their own.
//
// A share shrinks as others take what is free. So a tenant with two large commits under way can be over its share
// because a neighbour has begun to flood, and its small writes would be refused as if it were the one.
func (p Account) ForWrite(bytes int) Account {
	const largeWrites = 1 << 62 // far from the number of any connection
	if bytes > limits.SmallWriteBytes {
		return p.Part(largeWrites)
	}
	return p
}

const cells = 4096

// table has a number for each quota account, or for each credential.
type table[T any] [2 * cells]T

func least[T cmp.Ordered](first, second *T) T { return min(*first, *second) }

func (t *table[T]) cellsOf(hash uint64) (first, second *T) {
	return &t[hash%cells], &t[cells+hash>>32%cells]
}
