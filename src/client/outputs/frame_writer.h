#pragma once

#include "client/outputs/output_place.h"
#include "client/outputs/writers_memory.h"
#include "protocol/api.pb.h"
#include "protocol/outputs.h"
#include "runtime/asio_runtime.h"

namespace ferry {

// The outputs of a real coordinator. It is a client that lives in the coordinator's process, so it
// makes each file with the very code of `ferry wait`. Every call has a thread of its own, and so
// outputs that hang hold up nothing else. Nothing can stop such a thread, so once the loop has run,
// this must last as long as the process. A call that hangs on a share is given up once that share
// has been unmounted, since it may never return.
class FrameWriter final : public Outputs {
 public:
  // Gives a request to this coordinator or its gateway. Any thread may call it.
  using Handler = std::function<void(pb::ApiRequest, std::function<void(pb::ApiResponse)>)>;

  explicit FrameWriter(AsioRuntime& runtime);

  // Call it before the loop runs.
  void connect(Handler handler) { handler_ = std::move(handler); }

  bool can_denoise() const override { return can_denoise_; }
  void inspect(Target first, pb::SequenceOrder order, Duration time, Done done) override;
  void look_for(Target target, Done done) override;
  void write(uint32_t job, Target target, Done done) override;

 private:
  using Memory = WritersMemory::Share;
  using Work = std::function<Answer(OutputPlace&, Memory&)>;
  struct Call {
    OutputPlace& place;
    Done done;
    Answer if_unanswered;
    std::shared_ptr<Memory> memory;
    std::optional<std::set<std::string>> mounts;  // As they were when it began.
  };

  pb::ApiResponse ask(const pb::ApiRequest& request) const;
  OutputPlace& place_at(const std::string& location);
  void start(const std::string& location, Work work, Done done, Answer if_unanswered);
  void watch_mounts();

  AsioRuntime& runtime_;
  const bool can_denoise_;
  std::map<std::string, std::unique_ptr<OutputPlace>> places_;  // By location.
  Handler handler_;
  WritersMemory memory_;
  std::map<uint64_t, Call> calls_;  // Those that are awaited.
  bool is_watching_ = false;
  uint64_t last_call_ = 0;
};

}  // namespace ferry
