#pragma once

#include <gtest/gtest.h>

#include "store/objects/object_store.h"
#include "support/real_loop.h"

namespace ferry::testing {

// Makes one call of a store at a time, and waits for its answer.
class WaitingStoreTest : public ::testing::Test {
 protected:
  using Answer = ObjectStore::Answer;
  using Range = ObjectStore::Range;
  using Status = ObjectStore::Status;

  static std::shared_ptr<const Bytes> shared(std::string_view text) {
    return std::make_shared<const Bytes>(text.begin(), text.end());
  }

  Answer put(const std::string& key, std::string_view text) {
    store->put(key, shared(text), collect());
    return next_answer();
  }
  Answer get(const std::string& key, std::optional<Range> range = {}) {
    store->get(key, range, collect());
    return next_answer();
  }
  std::string text(const std::string& key, std::optional<Range> range = {}) {
    const Answer answer = get(key, range);
    return answer.ok() ? std::string(text_of(answer.bytes)) : answer.error;
  }
  Answer list(const std::string& prefix, const std::string& after = "") {
    store->list(prefix, after, collect());
    return next_answer();
  }
  Answer remove(const std::string& key) {
    store->remove(key, collect());
    return next_answer();
  }

  ObjectStore::Done collect() {
    return [this](Answer answer) { answers.push_back(std::move(answer)); };
  }
  Answer next_answer() {
    if (!run_until(runtime, [this] { return !answers.empty(); })) throw Failure("no answer came");
    Answer answer = std::move(answers.back());
    answers.pop_back();
    return answer;
  }

  AsioRuntime runtime{"test", 1};
  std::vector<Answer> answers;
  std::unique_ptr<ObjectStore> store;
};

}  // namespace ferry::testing
