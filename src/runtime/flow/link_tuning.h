#pragma once

#include "common/units.h"

// The tuning constants of the network's flow control. The two sides of a connection need not agree on any of them.
// journal/link-estimator.md and journal/link-estimator-noise.md have the measurements behind them.
namespace dcfs::link_tuning {

// Rates

inline constexpr double kMinBytesPerSecond = 128 * kKiB;
inline constexpr double kMaxBytesPerSecond = 128 * kGiB;
// A server lives long and carries the reads of all clients, so it starts below any real link.
inline constexpr double kServerInitialBytesPerSecond = 4 * kMiB;
inline constexpr double kClientInitialBytesPerSecond = 128 * kMiB;

// Fragments

// The time for which a fragment occupies the link, and so delays a client read.
inline constexpr Duration kFragmentTime = 750us;
// A fragment's cost falls as 1 / size, and a client read's wait for it grows as size / rate. So on a slow link, the
// size is the square root of the rate times this: 16 KiB at 10 MiB/s.
inline constexpr double kFragmentCostByteSeconds = 40;

// Delays

// Two clocks drift apart by about 100 us in this time, so older comparisons between them are discarded.
inline constexpr Duration kClockComparisonPeriod = 1s;
// A longer round trip counts as a queue for up to twice this time, and then as a new route.
inline constexpr Duration kRoundTripPeriod = 1min;
// The weights of one sample in the mean round trip, the mean jitter and the median jitter are 1 over these.
inline constexpr int kSamplesPerRoundTrip = 8;
inline constexpr int kSamplesPerJitter = 64;
inline constexpr int kSamplesPerMedianJitter = 32;
// A connection has seen the link without a queue after this time, because a queue is drained within it.
inline constexpr Duration kNewConnectionTime = 2s;
// The lowest of a few round trips exceeds the lowest of many by up to this multiple of the median jitter.
inline constexpr int kRoundTripJitterFactor = 2;
// Linux's initial window of ten segments at an MTU of 1500. It returns to it after the minimum retransmission timeout.
inline constexpr int64_t kInitialCongestionWindowBytes = 10 * int64_t{1448};
inline constexpr Duration kSlowStartIdleTime = 200ms;

// Decreases

// A sample is late if its excess delay is above one of these plus the median jitter.
inline constexpr Duration kServerLateDelay = 250us;
inline constexpr Duration kClientLateDelay = 2ms;
// A group of late samples ends at either count. A client's ends only at the second.
inline constexpr size_t kConnectionsPerGroup = 4;
inline constexpr int kMaxSamplesPerGroup = 16;
// For a client, two delays come from one queue if they differ by less than 1 over this.
inline constexpr int kDelayDifferenceDivisor = 8;
// A queue is tolerated for this many samples, to measure the throughput, unless it exceeds this many fragments.
inline constexpr int kSamplesPerMeasurement = 48;
inline constexpr uint64_t kMaxQueuedFragmentCount = 2;
// A queue of this many fragments is drained even if it shrinks, because the margin below the capacity takes too long.
inline constexpr uint64_t kMaxShrinkingFragmentCount = 32;
// The times at the ends of a measurement are uncertain by this many fragments.
inline constexpr double kUncertainFragmentCount = 1.5;
// A link that is overloaded more than twice queues at least this. A few small frames that jitter has delayed do not.
inline constexpr double kMinOverloadBytes = 64 * kKiB;
// The rate over the highest capacity that a measurement allows. After a full one, it is 96% of the throughput.
inline constexpr double kTargetUtilization = 0.93;

// Increases

// A trial takes the time of this many bytes, which exceed a traffic shaper's burst, within the two limits. That time is
// divided by 1 plus its tolerance. In less than the minimum, an overload cannot build a late queue.
inline constexpr uint64_t kTrialBytes = kMiB;
inline constexpr Duration kMinTrialTime = 1ms;
inline constexpr Duration kMaxTrialTime = 50ms;
// A trial fails if its bytes take longer than at the rate, by this fraction, which rises with the growth.
inline constexpr double kMinTrialTolerance = 0.1;
inline constexpr double kMaxTrialTolerance = 3;
// As a fraction of the rate.
inline constexpr double kMaxGrowthPerTrial = 0.25;
// In this time of successful trials, the growth itself grows by the factor e.
inline constexpr Duration kGrowthTime = 200ms;
// Fractions of the rate per kGrowthTime. From the minimum, the rate reaches the capacity again in 4 x kGrowthTime.
inline constexpr double kMinGrowth = 0.0005;
inline constexpr double kMaxGrowth = 1000;
// A group of late samples does not prove a queue, but the rate must not multiply until the proof is complete.
inline constexpr double kMaxGrowthAfterDelay = 1;
// An increase shows in the samples after one round trip, and its queue is proven after another.
inline constexpr int kRoundTripsBetweenTrials = 2;

// Pacing

// Idle time of the link is saved up for as long as threads have recently woken late, so that they lose no bandwidth.
// It becomes a burst, and is therefore at most this plus one fragment.
inline constexpr Duration kMinSavedTime = 500us;
// The recent maximum of those delays loses 1 over this at each wake-up.
inline constexpr int kWakeDelayDecayDivisor = 16;
// Bytes that do not wait can keep the link busy for this many fragments. The others then get a guaranteed share.
inline constexpr uint64_t kMaxBacklogFragmentCount = 64;
// Before the first queue the rate may be below that of the client reads, and a backlog at that rate is not real.
inline constexpr uint64_t kMaxStartupBacklogFragmentCount = 8;
inline constexpr double kStartupShare = 0.25;
// Jitter makes arrivals look like bursts of up to this multiple of it.
inline constexpr int kJitterBurstFactor = 6;

// Credit

// The credit of a new connection is at most this plus what it has carried, because the rates may be far too high.
inline constexpr int64_t kInitialWindowBytes = 32 * kKiB;
// With this much waiting for receive(), the peer gets no more credit.
inline constexpr int64_t kMaxUnconsumedBytes = 64 * kKiB;
// What the kernel receives for a socket that is not read, with its default settings.
inline constexpr int64_t kMinSocketBufferBytes = 64 * kKiB;

}  // namespace dcfs::link_tuning
