#pragma once

#include "cli/ops/etcd/etcd_process.h"
#include "runtime/log.h"

namespace ferry {

// Raft assumes that a member never loses writes, but etcd votes with whatever log it finds, even
// one restored from a backup. The gate holds a member back until its vote can do no harm, replaces
// the member if its disk is unfit, and then execs etcd, with a warden beside it. It may be killed
// at any moment. docs/protocol.md has the rules, and why they are enough.
[[noreturn]] void run_etcd_member(const MemberSettings& settings, Log& log);

}  // namespace ferry
