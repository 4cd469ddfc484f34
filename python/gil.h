// Rules for the global interpreter lock (GIL).
#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

#include <memory>
#include <span>
#include <utility>

#include "dcfs/dcfs.hpp"
#include "termination_handler.h"

namespace dcfs::python {

namespace py = pybind11;

// A finalizing interpreter ends a daemon thread that asks for the GIL with pthread_exit(). With py::gil_scoped_release,
// that unwinding aborts the process. Here the thread blocks until the process ends, as it does from Python 3.14 on.
class GilRelease {
 public:
  GilRelease() : thread_state_(PyEval_SaveThread()) {}
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() noexcept(false) {
    block_if_terminating();
    UnwindBlocker blocker;
    PyEval_RestoreThread(thread_state_);
    blocker.is_unwinding = false;
  }

 private:
  struct UnwindBlocker {
    ~UnwindBlocker() {
      while (is_unwinding) pause();  // NOLINT(bugprone-infinite-loop)
    }
    bool is_unwinding = true;
  };

  PyThreadState* const thread_state_;
};

template <typename Function>
auto run_without_gil(Function function) {
  const GilRelease release;
  return function();
}

// Pins the memory of a C-contiguous Python buffer. Construction and destruction need the GIL.
class PinnedBuffer {
 public:
  PinnedBuffer(py::handle object, int flags) {
    if (PyObject_GetBuffer(object.ptr(), &view_, flags) != 0) throw py::error_already_set();
  }
  PinnedBuffer(const PinnedBuffer&) = delete;
  PinnedBuffer& operator=(const PinnedBuffer&) = delete;
  ~PinnedBuffer() { PyBuffer_Release(&view_); }

  std::span<std::byte> get_span() const { return {static_cast<std::byte*>(view_.buf), static_cast<size_t>(view_.len)}; }

 private:
  Py_buffer view_{};
};

// A reference to an object of libdcfs, copied and destroyed with the GIL. The last one releases the GIL while it frees
// the object, which waits for the servers.
template <typename Object>
class SharedObject {
 public:
  explicit SharedObject(std::shared_ptr<Object> object = nullptr) : object_(std::move(object)) {}
  SharedObject(const SharedObject&) = default;
  SharedObject(SharedObject&&) noexcept = default;
  SharedObject& operator=(SharedObject other) noexcept {
    object_.swap(other.object_);
    return *this;
  }
  ~SharedObject() {
    if (is_last_reference()) run_without_gil([&] { object_.reset(); });
  }

  Object* get() const { return object_.get(); }
  bool is_last_reference() const { return object_.use_count() == 1; }
  template <typename Function>
  auto run(Function function) const {
    return run_without_gil([&] { return function(*object_); });
  }

 private:
  std::shared_ptr<Object> object_;
};

using Client = SharedObject<dcfs::Client>;

}  // namespace dcfs::python
