#pragma once

#include <memory>

#include "coordinator/jobs/job_limits.h"
#include "coordinator/scenes/replica_allowance.h"
#include "net/transport.h"
#include "protocol/api.pb.h"
#include "protocol/terms.h"
#include "runtime/runtime.h"
#include "store/metadata.h"

namespace ferry {

class Election;
class Endpoint;
class Leader;

struct CoordinatorOptions {
  std::string name;     // Unique in the farm.
  std::string url;      // Of its HTTP API.
  uint64_t kernel = 0;  // kernel_probe()
  JobLimits limits;
  ReplicaAllowance replicas;
  uint32_t grid_columns = kRelayGridColumns;  // As the workers have it.
  Duration keep_unused = 24h;  // For scenes that have no name, and blobs that belong to none.
  Address address;             // At which it listens to nodes.
  // Told the `address` of whichever coordinator leads, whenever that changes.
  std::function<void(const Address&)> on_leader = [](const Address&) {};
};

// Stands for election, and leads the farm while it holds the term. It keeps nothing of its own, so
// it needs no disk. Stop the runtime, its pools too, before destroying it.
class Coordinator {
 public:
  using Answer = std::function<void(pb::ApiResponse)>;

  static constexpr Duration kAnswerTimeout = 25s;

  Coordinator(CoordinatorOptions options, Runtime& runtime, Transport& transport,
              Metadata& metadata);
  ~Coordinator();

  // On the loop. Answers exactly once, perhaps before it returns, and within half a minute.
  void handle(pb::ApiRequest request, Answer answer);

 private:
  struct Question {
    pb::ApiRequest::RequestCase kind;
    Answer answer;
  };

  void respond(uint64_t request, pb::ApiResponse response);
  void turn_away(uint64_t request, const std::string& why);
  pb::ApiResponse describe_self() const;

  CoordinatorOptions options_;
  Runtime& runtime_;
  std::unique_ptr<Endpoint> endpoint_;
  std::unique_ptr<Election> election_;
  std::unique_ptr<Leader> leader_;
  std::map<uint64_t, Question> unanswered_;
  uint64_t next_request_ = 0;
  uint64_t elections_won_ = 0;
  // Refusals of a submit are listed from the start, or Prometheus would not see the first as a
  // rise.
  std::map<std::pair<pb::ApiRequest::RequestCase, pb::ApiResponse::Status>, uint64_t> answered_{
      {{pb::ApiRequest::kSubmit, pb::ApiResponse::REFUSED_FOR_NOW}, 0}};
};

}  // namespace ferry
