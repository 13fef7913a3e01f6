#pragma once

#include "store/etcd_client.h"
#include "store/metadata.h"

// Blocking calls to one etcd member. Each throws Failure
// if the member refuses, or is silent for longer than `patience`.
namespace ferry::etcd {

// A read of this finds nothing, and is allowed to a user who may read only Ferry's keys.
constexpr const char* kNoKey = "/ferry/-";

// What one member's store made of a transaction.
struct Answer {
  TransactionOutcome outcome;
  uint64_t revision = 0;
  std::string conditions_key;  // That key's value and revisions afterwards, in etcd's words.

  bool operator==(const Answer&) const = default;
};

// The revision of a linearizable read.
uint64_t read_revision(Client& member, Duration patience);

Answer run(Client& member, const Transaction& transaction, Duration patience);
// Returns the answer that this member's store bears out, for a transaction that another member says
// has succeeded at that revision. It writes nothing.
Answer read_back(Client& member, const Transaction& transaction, uint64_t revision,
                 Duration patience);

// Whether a Failure says that the cluster has passed its quota, and takes no more writes.
bool means_full(std::string_view error);
// Drops the history before that revision, in every member.
void compact(Client& member, uint64_t revision, Duration patience);
// Drops all history, shrinks each member's file in turn, and clears the alarm. It passes over
// members that do not answer.
void make_room(const std::vector<std::string>& urls, const Access& access);

}  // namespace ferry::etcd
