#pragma once

#include "cli/ops/local_farm/readiness.h"

// What `ferry farm up` does for etcd. Each member looks after its own disk (cli/ops/etcd/gate.h).
namespace ferry {

// Lets the members found a cluster, unless the farm has had one. Throws Failure if it has, and too
// few of them still have their data.
void prepare_etcd(const FarmRecord& farm);

// Returns nothing if every member has started etcd, and serves.
std::optional<Holdup> find_etcd_holdup(const FarmRecord& farm);

// From then on, a member without data has lost it, and is not just starting for the first time.
void note_etcd_formed(const FarmRecord& farm);
bool has_etcd_formed(const FarmRecord& farm);

}  // namespace ferry
