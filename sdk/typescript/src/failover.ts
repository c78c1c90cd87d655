import { drawRetryDelayMs, TimeoutBackoff } from "./backoff.js";
import { DialPacer } from "./dial-pacer.js";
import type { Endpoint } from "./endpoints.js";
import { GatewayError } from "./errors.js";
import { type GatewayOrder, MAX_DIAL_COUNT } from "./gateway-order.js";
import type { ServerMessage } from "./generated/kiwara/v1/gateway_pb.js";
import { Link } from "./link.js";
import { drawBetween, Timers } from "./timers.js";

/** Exceeds the three round trips of a handshake across a continent. */
const HEDGE_DELAY_MS = 400;
const REQUIRED_DIAL_BACKOFF = { initialMs: HEDGE_DELAY_MS, maxMs: 30_000 };
/** A standby connects after a random delay, which spreads the handshakes that follow the loss of a gateway. */
const MIN_STANDBY_DELAY_MS = 500;
const MAX_FIRST_STANDBY_DELAY_MS = 1500;
const MAX_REPLACEMENT_STANDBY_DELAY_MS = 10_000;
/** A client away from its first choice's site tries that site again after one to two times this delay. */
const RETURN_DELAY_MS = 2000;
/** Bounds how long a gateway can keep a client without a standby. */
const MAX_EVICTION_DELAY_MS = 600_000;
/** A client whose standby was evicted is one of many, so only this share of them dials at each stall timeout. */
const EVICTED_DIAL_SHARE = 0.25;

export interface FailoverHandler {
  /** An exception fails `link`. */
  handleMessage(link: Link, message: ServerMessage): Promise<void>;
  /** Precedes `resumeOnPrimary` if the primary stays open as the standby. */
  withdrawFromPrimary(): void;
  resumeOnPrimary(primary: Link): void;
  /** Reports that the primary has failed or, without an error, that it answers again. */
  reportConnection(error?: Error): void;
  /** Called if a connection cannot be attempted. */
  stop(error: Error): void;
}

/**
 * Keeps the primary link, which carries all traffic, and an idle, authenticated standby at another gateway, so that
 * changing gateways needs no handshake. A link gets its role when its hello arrives, and may race against others until
 * then. An established primary is never closed for its silence until another link has answered, since the handshakes
 * would keep slow gateways slow.
 */
export class Failover {
  primary?: Link;
  standby?: Link;
  readonly backoff = new TimeoutBackoff();
  readonly timers = new Timers();
  /** The last failure of each gateway as or instead of the primary. */
  readonly failures = new Map<Endpoint, Error>();
  /** Until then, operations that were submitted without a connection can wait, so the backoff of dials is shorter. */
  urgentUntilMs = -Infinity;
  #pacer = new DialPacer();
  /** Set while a dial waits for `#pacer`. */
  #isDialDeferred = false;
  /** The links that await their hello, oldest first. */
  #dialing: Link[] = [];
  #hadStandby = false;
  #isStandbyScheduled = false;
  /** Set while a full gateway's retry delay runs. */
  #isStandbyEvicted = false;
  #secondLinkUserCount = 0;
  /** Those users have caused this many dials, and the next may start at `#requiredDialAtMs`. */
  #requiredDialCount = 0;
  #requiredDialAtMs = 0;

  constructor(
    readonly gateways: GatewayOrder,
    private readonly policy: { allowsStandby: boolean; hasTrader: boolean },
    private readonly handler: FailoverHandler,
  ) {}

  /** Whether an overdue answer justifies a second link. */
  get mayUseStandby(): boolean {
    return this.policy.allowsStandby && this.gateways.usableEndpoints.length > 1 && !this.#isStandbyEvicted;
  }

  get isStandbyEvicted(): boolean {
    return this.#isStandbyEvicted;
  }

  get needsStandby(): boolean {
    return this.policy.hasTrader && this.mayUseStandby;
  }

  /** Races one gateway of each site, so that the nearest one becomes the primary. */
  start(): void {
    for (const endpoint of this.gateways.listRaced()) {
      this.#dialEndpoint(endpoint);
    }
    this.#scheduleReturn();
  }

  stop(): void {
    this.timers.stop();
    this.primary?.close();
    this.standby?.close();
    this.primary = this.standby = undefined;
    this.#cancelDials();
  }

  /** Takes a link whose hello has arrived. */
  assignRole(link: Link): void {
    this.#dialing = this.#dialing.filter((dialed) => dialed !== link);
    this.gateways.recordHello(link.endpoint);
    if (!this.primary) {
      this.primary = link;
      this.closeUnneededStandby();
      return;
    }
    this.standby?.close();
    this.standby = link;
    link.isStandby = this.#hadStandby = true;
    this.#cancelDials();
  }

  /** Exchanges the roles of the two links. The previous primary still delivers its acknowledgments. */
  swapLinks(cause?: Error): void {
    this.handler.withdrawFromPrimary();
    this.#promoteStandby();
    this.probeStandby();
    if (cause) {
      this.handler.reportConnection(cause);
    }
  }

  /** Closes a primary that has stalled, once the standby has answered. */
  replaceStalledPrimary(stalled: Link): void {
    stalled.close();
    this.gateways.recordFailure(stalled.endpoint);
    this.primary = undefined;
    this.#promoteStandby();
  }

  /** Dials a missing standby. A lost one keeps its delay: all clients of a failed gateway are overdue together. */
  probeStandby(): void {
    if (this.mayUseStandby && !(this.#hadStandby && this.#isStandbyScheduled)) {
      this.dialSecondLink();
    }
    this.standby?.sendProbe();
  }

  scheduleStandby(): void {
    if (this.needsStandby && !this.standby && !this.#isStandbyScheduled) {
      const maxDelayMs = this.#hadStandby ? MAX_REPLACEMENT_STANDBY_DELAY_MS : MAX_FIRST_STANDBY_DELAY_MS;
      this.#isStandbyScheduled = true;
      this.timers.schedule(drawBetween(MIN_STANDBY_DELAY_MS, maxDelayMs), () => {
        this.#isStandbyScheduled = false;
        if (this.needsStandby) {
          this.dialSecondLink();
        }
      });
    }
  }

  dialSecondLink(): void {
    if (this.primary && !this.standby) {
      this.#dialNextEndpoint();
    }
  }

  /** `dialSecondLink` with a backoff. Envelopes expire in an overload, which all its clients' handshakes would prolong. */
  dialRequiredLink(): void {
    if (!this.standby && this.#dialing.length === 0 && performance.now() >= this.#requiredDialAtMs) {
      this.#requiredDialAtMs = performance.now() + drawRetryDelayMs(REQUIRED_DIAL_BACKOFF, this.#requiredDialCount);
      this.#requiredDialCount++;
      this.dialSecondLink();
    }
  }

  /** Keeps a standby, even if the client has none otherwise, until the result is called. */
  retainSecondLink(): () => void {
    this.#secondLinkUserCount++;
    return () => {
      this.#secondLinkUserCount--;
      if (this.#secondLinkUserCount === 0) {
        this.#requiredDialCount = 0;
      }
      this.closeUnneededStandby();
    };
  }

  /** Whether there is no primary, or a reason for a second link. */
  get #needsAnotherLink(): boolean {
    const { primary } = this;
    return Boolean(
      !primary || primary.stallError || primary.isSuspected || this.needsStandby || this.#secondLinkUserCount,
    );
  }

  closeUnneededStandby(): void {
    if (!this.#needsAnotherLink) {
      this.standby?.close();
      this.standby = undefined;
      this.#cancelDials();
    }
  }

  #cancelDials(): void {
    for (const link of this.#dialing.splice(0)) {
      link.close();
    }
  }

  #scheduleReturn(): void {
    this.timers.schedule(drawBetween(RETURN_DELAY_MS, 2 * RETURN_DELAY_MS), () => {
      this.#scheduleReturn();
      const { primary, standby, gateways } = this;
      if (!primary || !standby || !this.needsStandby || !gateways.selectHomeEndpoint([primary.endpoint])) {
        return;
      }
      const home = gateways.selectHomeEndpoint([standby.endpoint]);
      if (!home) {
        standby.sendProbe();
      } else if (this.#dialing.length === 0 && this.#pacer.delayMs === 0) {
        this.#dialEndpoint(home);
      }
    });
  }

  /** Also schedules a hedge, so that a client without a primary never waits for a connection timeout. */
  #dialEndpoint(endpoint: Endpoint): void {
    this.#pacer.recordDial(this.gateways.endpoints.length, performance.now() < this.urgentUntilMs);
    try {
      const link: Link = new Link(endpoint, this.gateways.selectUrl(endpoint), this.backoff, {
        handleMessage: (message) => this.handler.handleMessage(link, message),
        handleFailure: (error) => this.#replaceLink(link, error),
        handleStall: (error, isFirst) => this.#handleStall(error, isFirst),
        handleRecovery: () => {
          this.closeUnneededStandby();
          this.handler.reportConnection();
        },
      });
      this.#dialing.push(link);
    } catch (error) {
      this.handler.stop(error as Error);
    }
    if (!this.primary) {
      this.timers.schedule(HEDGE_DELAY_MS + this.backoff.extensionMs, () => this.#findPrimary());
    }
  }

  get #hasRecentDial(): boolean {
    return performance.now() - (this.#dialing.at(-1)?.openedAtMs ?? -Infinity) < HEDGE_DELAY_MS;
  }

  #dialNextEndpoint(): void {
    if (this.#dialing.length >= MAX_DIAL_COUNT || this.#hasRecentDial) {
      return;
    }
    if (this.#pacer.delayMs > 0) {
      this.#deferDial();
      return;
    }
    const linked = [this.primary, ...this.#dialing].flatMap((link) => link?.endpoint ?? []);
    // The only gateway may answer on a new connection.
    const endpoint =
      this.gateways.selectEndpoint(linked) ?? (this.#dialing.length ? undefined : this.primary?.endpoint);
    if (endpoint) {
      this.#dialEndpoint(endpoint);
    }
  }

  /** Merges all requests for a dial into one, which takes place if it is still needed when the pacer allows it. */
  #deferDial(): void {
    if (this.#isDialDeferred) {
      return;
    }
    this.#isDialDeferred = true;
    this.timers.schedule(this.#pacer.delayMs, () => {
      this.#isDialDeferred = false;
      if (!this.standby && this.#needsAnotherLink) {
        this.#dialNextEndpoint();
      }
    });
  }

  #findPrimary(): void {
    if (this.primary) {
      return;
    }
    if (this.standby) {
      this.#promoteStandby();
    } else {
      this.#dialNextEndpoint();
    }
  }

  #promoteStandby(): void {
    const promoted = this.standby as Link;
    [this.primary, this.standby] = [promoted, this.primary];
    if (this.standby) {
      this.standby.isStandby = true;
    }
    promoted.promote();
    this.handler.resumeOnPrimary(promoted);
  }

  /** Asks a second link, even if the client keeps no standby. That link's answer replaces the primary. */
  #handleStall(error: Error, isFirst: boolean): void {
    if (isFirst) {
      this.handler.reportConnection(error);
    }
    if (!this.#isStandbyEvicted || Math.random() < EVICTED_DIAL_SHARE) {
      this.dialSecondLink();
    }
    this.standby?.sendProbe();
  }

  #replaceLink(failed: Link, error: Error): void {
    this.gateways.recordFailure(failed.endpoint);
    this.#dialing = this.#dialing.filter((dialed) => dialed !== failed);
    if (failed === this.standby || (this.primary && failed !== this.primary)) {
      this.#replaceStandby(failed, error.cause);
      return;
    }
    this.primary = undefined;
    this.failures.set(failed.endpoint, error);
    if (failed.hasDeliveredRecords) {
      this.#pacer = new DialPacer(); // The client is trading, and a reveal cannot wait. Each batch allows this once.
    }
    const waitsForDial = !this.standby && this.#hasRecentDial;
    this.timers.schedule(waitsForDial ? HEDGE_DELAY_MS : 0, () => this.#findPrimary());
    this.handler.reportConnection(error);
  }

  /** Waits for the retry delay of a gateway that needed the connection for another client. */
  #replaceStandby(failed: Link, cause: unknown): void {
    if (this.standby && failed !== this.standby) {
      return;
    }
    this.standby = undefined;
    this.#hadStandby = true;
    if (cause instanceof GatewayError && cause.retryAfterMs > 0 && !this.#isStandbyEvicted) {
      const delayMs = Math.min(cause.retryAfterMs, MAX_EVICTION_DELAY_MS);
      this.#isStandbyEvicted = true;
      this.timers.schedule(drawBetween(delayMs, 2 * delayMs), () => {
        this.#isStandbyEvicted = false;
        this.scheduleStandby();
      });
    }
    this.scheduleStandby();
  }
}
